apiVersion: v2
name: pacelog
description: A replicated append-only log that speaks the Kafka protocol
type: application
version: 0.6.0
appVersion: 0.6.0
# Node IDs come from the label apps.kubernetes.io/pod-index.
kubeVersion: ">=1.28.0-0"
