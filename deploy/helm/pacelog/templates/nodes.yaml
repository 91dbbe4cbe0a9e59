{{- $name := .Release.Name }}
{{- $labels := include "pacelog.labels" (list . "node") }}
{{- $host := include "pacelog.nodeHost" (list . "$(PACELOG_NODE_ID)") }}
{{- $scheme := ternary "HTTP" "HTTPS" .Values.insecure }}
{{- if not (regexMatch "^[a-z][a-z0-9-]{0,39}$" $name) }}
{{- fail (printf "the release name %q must start with a letter and have at most 40 letters, digits and hyphens, because it starts DNS labels" $name) }}
{{- end }}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
data:
  pacelog.yaml: | {{- include "pacelog.config" . | nindent 4 }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}-nodes
  labels: {{- $labels | nindent 4 }}
spec:
  clusterIP: None
  # A node becomes ready only after its peers have reached it.
  publishNotReadyAddresses: true
  selector: {{- $labels | nindent 4 }}
  ports:
    - {name: peer, port: 9380}
    - {name: http, port: 9480}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
spec:
  # A pod is ready when all its replicas are in step, so an eviction waits for the previous catch-up.
  maxUnavailable: 1
  selector:
    matchLabels: {{- $labels | nindent 6 }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
spec:
  serviceName: {{ $name }}-nodes
  replicas: {{ .Values.nodeCount }}
  ordinals: {start: {{ .Values.firstNodeId }}}
  # No pod is ready without a majority.
  podManagementPolicy: Parallel
  # With Parallel, a RollingUpdate stops a pod while one with a lower ordinal is down or catching up, and ignores the
  # disruption budget. `pacelog cluster rolling-restart` replaces the pods instead; see docs/kubernetes.md.
  updateStrategy:
    type: OnDelete
    rollingUpdate: null # removes the default that an earlier installation has stored
  minReadySeconds: 10
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
      annotations:
        # A changed setting marks the pods as outdated. The cluster ID needs no restart.
        checksum/config: {{ omit (include "pacelog.config" . | fromYaml) "cluster-id" | toJson | sha256sum | quote }}
        {{- with .Values.podAnnotations }}
        {{- toYaml . | nindent 8 }}
        {{- end }}
    spec:
      {{- include "pacelog.podDefaults" . | nindent 6 }}
      # SIGTERM transfers leadership before the process exits.
      terminationGracePeriodSeconds: 60
      nodeSelector: {{ toJson .Values.nodeSelector }}
      tolerations: {{ toJson .Values.tolerations }}
      {{- if .Values.affinity }}
      affinity: {{ toJson .Values.affinity }}
      {{- else }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- $labels | nindent 18 }}
      {{- end }}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- $labels | nindent 14 }}
      containers:
        - name: pacelog
          image: {{ include "pacelog.image" . | quote }}
          command: [pacelog, serve, --config, /etc/pacelog/config/pacelog.yaml]
          env:
            # The ordinal at the end of the pod's name.
            - name: PACELOG_NODE_ID
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}}
            - name: PACELOG_RACK
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['{{ .Values.rackLabel }}']"}}
            - {name: PACELOG_KAFKA_ADDR, value: ":9092"}
            - {name: PACELOG_PEER_ADDR, value: ":9380"}
            - {name: PACELOG_HTTP_ADDR, value: ":9480"}
            {{- if .Values.external.host }}
            - {name: PACELOG_EXTERNAL_KAFKA_ADDR, value: ":9094"}
            {{- end }}
            - {name: PACELOG_ADVERTISE_PEER_ADDR, value: "{{ $host }}:9380"}
            - {name: PACELOG_ADVERTISE_HTTP_ADDR, value: "{{ $host }}:9480"}
          ports:
            - {name: kafka, containerPort: 9092}
            - {name: peer, containerPort: 9380}
            - {name: http, containerPort: 9480}
            {{- if .Values.external.host }}
            - {name: external-kafka, containerPort: 9094}
            {{- end }}
          # A node answers only after it has recovered its files.
          startupProbe:
            httpGet: {path: /healthz, port: http, scheme: {{ $scheme }}}
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 900
          livenessProbe:
            httpGet: {path: /healthz, port: http, scheme: {{ $scheme }}}
            periodSeconds: 10
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: http, scheme: {{ $scheme }}}
            periodSeconds: 2
            timeoutSeconds: 2
            failureThreshold: 2
          resources: {{ toJson .Values.resources }}
          {{- include "pacelog.containerSecurity" . | nindent 10 }}
          volumeMounts:
            - {name: data, mountPath: /var/lib/pacelog}
            - {name: log, mountPath: /var/log/pacelog}
            - {name: config, mountPath: /etc/pacelog/config, readOnly: true}
            {{- if not .Values.insecure }}
            - {name: tls, mountPath: /etc/pacelog/tls, readOnly: true}
            {{- end }}
      volumes:
        # For the setting audit-log. It lasts as long as the pod.
        - name: log
          emptyDir: {}
        - name: config
          configMap: {name: {{ $name }}}
        {{- if not .Values.insecure }}
        - name: tls
          secret: {secretName: {{ quote .Values.tls.nodeSecret }}, defaultMode: 288} # 0440
        {{- end }}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.storage.className }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ quote .Values.storage.size }}}
