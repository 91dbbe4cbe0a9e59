{{- define "pacelog.image" -}}
{{ required "image.repository is required; build the image from the Dockerfile" .Values.image.repository }}:{{ .Values.image.tag | default .Chart.AppVersion }}
{{- end }}

{{/* Takes the root context and a component's name. */}}
{{- define "pacelog.labels" -}}
app.kubernetes.io/name: pacelog
app.kubernetes.io/instance: {{ (first .).Release.Name | quote }}
app.kubernetes.io/component: {{ last . }}
{{- end }}

{{/* HAProxy's resolver applies no search domains, so all names are fully qualified. */}}
{{- define "pacelog.domain" -}}
{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}
{{- end }}

{{/* These two are lists that spaces separate. */}}
{{- define "pacelog.nodeIds" -}}
{{ seq (int .Values.firstNodeId) (add .Values.firstNodeId .Values.nodeCount -1 | int) }}
{{- end }}

{{- define "pacelog.seedIds" -}}
{{ include "pacelog.nodeIds" . | splitList " " | chunk 3 | first | join " " }}
{{- end }}

{{/* Takes the root context and a node ID. */}}
{{- define "pacelog.nodeHost" -}}
{{- $root := first . -}}
{{ $root.Release.Name }}-{{ last . }}.{{ $root.Release.Name }}-nodes.{{ include "pacelog.domain" $root }}
{{- end }}

{{- define "pacelog.internalBasePort" }}19000{{ end }}

{{- define "pacelog.podDefaults" -}}
automountServiceAccountToken: false
# A Service named pacelog-* would otherwise add PACELOG_* variables, which are settings.
enableServiceLinks: false
securityContext:
  runAsNonRoot: true
  runAsUser: 65532
  runAsGroup: 65532
  fsGroup: 65532
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- with .Values.imagePullSecrets }}
imagePullSecrets: {{ toJson . }}
{{- end }}
{{- end }}

{{- define "pacelog.containerSecurity" -}}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}

{{/* The config file, which is the same on all nodes. The environment adds what differs. */}}
{{- define "pacelog.config" -}}
{{- $seeds := list }}
{{- range include "pacelog.seedIds" . | splitList " " }}
{{- $seeds = append $seeds (printf "%s:9380" (include "pacelog.nodeHost" (list $ .))) }}
{{- end }}
{{- $config := dict "data-dir" "/var/lib/pacelog" "seeds" $seeds "log-format" "json" }}
{{- $_ := set $config "advertise-kafka-addr" (printf "%s-kafka.%s:%s+id" .Release.Name (include "pacelog.domain" .) (include "pacelog.internalBasePort" .)) }}
{{- with .Values.external.host }}
{{- $_ := set $config "advertise-external-kafka-addr" (printf "%s:%d+id" . (int $.Values.external.basePort)) }}
{{- end }}
{{- with .Values.clusterId }}
{{- $_ := set $config "cluster-id" . }}
{{- end }}
{{- if and .Values.insecure .Values.tls.nodeSecret }}
{{- fail "insecure and tls.nodeSecret exclude each other" }}
{{- else if .Values.insecure }}
{{- $_ := set $config "insecure" true }}
{{- else if and .Values.tls.nodeSecret .Values.tls.adminSecret }}
{{- $_ := set $config "tls-dir" "/etc/pacelog/tls" }}
{{- else }}
{{- fail "set tls.nodeSecret and tls.adminSecret, or insecure=true to serve without TLS and logins" }}
{{- end }}
{{- mergeOverwrite $config .Values.settings | toYaml }}
{{- end }}
