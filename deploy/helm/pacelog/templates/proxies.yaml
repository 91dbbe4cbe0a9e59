{{- $listeners := list (dict "name" "kafka" "basePort" (include "pacelog.internalBasePort" .) "nodePort" 9092) }}
{{- if .Values.external.host }}
{{- $listeners = append $listeners (dict "name" "external" "basePort" .Values.external.basePort "nodePort" 9094) }}
{{- end }}
{{- range $listener := $listeners }}
{{- $name := printf "%s-%s" $.Release.Name .name }}
{{- $labels := include "pacelog.labels" (list $ (printf "%s-proxy" .name)) }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
  {{- if eq .name "external" }}
  annotations: {{ toJson $.Values.external.annotations }}
  {{- end }}
spec:
  {{- if eq .name "external" }}
  type: {{ $.Values.external.serviceType }}
  {{- with $.Values.external.loadBalancerSourceRanges }}
  loadBalancerSourceRanges: {{ toJson . }}
  {{- end }}
  {{- end }}
  selector: {{- $labels | nindent 4 }}
  ports:
    {{- range include "pacelog.nodeIds" $ | splitList " " }}
    - {name: node-{{ . }}, port: {{ add $listener.basePort . }}}
    {{- end }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- $labels | nindent 6 }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
spec:
  replicas: {{ $.Values.proxy.replicaCount }}
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
    spec:
      {{- include "pacelog.podDefaults" $ | nindent 6 }}
      affinity:
        # A proxy on a node's machine would fail together with the node whose clients it must move.
        podAntiAffinity:
          preferredDuringSchedulingIgnoredDuringExecution:
            - weight: 100
              podAffinityTerm:
                topologyKey: kubernetes.io/hostname
                labelSelector:
                  matchLabels: {{- include "pacelog.labels" (list $ "node") | nindent 20 }}
            - weight: 100
              podAffinityTerm:
                topologyKey: kubernetes.io/hostname
                labelSelector:
                  matchLabels: {{- $labels | nindent 20 }}
      initContainers:
        - name: config
          image: {{ include "pacelog.image" $ | quote }}
          command:
            - pacelog
            - cluster
            - proxy-config
            - --file=/run/proxy/haproxy.cfg
            - --bind=0.0.0.0
            - --base-port={{ .basePort }}
            - --health-port=8404
            - --threads={{ $.Values.proxy.threadCount }}
            - --resolve-dns
            {{- range include "pacelog.nodeIds" $ | splitList " " }}
            - --backend={{ . }}={{ include "pacelog.nodeHost" (list $ .) }}:{{ $listener.nodePort }}
            {{- end }}
          resources: {{ toJson $.Values.proxy.resources }}
          {{- include "pacelog.containerSecurity" $ | nindent 10 }}
          volumeMounts:
            - {name: config, mountPath: /run/proxy}
      containers:
        - name: haproxy
          image: {{ quote $.Values.proxy.image }}
          command: [haproxy, -W, -db, -f, /run/proxy/haproxy.cfg]
          ports:
            - {name: health, containerPort: 8404}
          livenessProbe:
            httpGet: {path: /healthz, port: health}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /healthz, port: health}
            periodSeconds: 2
            timeoutSeconds: 2
          resources: {{ toJson $.Values.proxy.resources }}
          {{- include "pacelog.containerSecurity" $ | nindent 10 }}
          volumeMounts:
            - {name: config, mountPath: /run/proxy, readOnly: true}
      volumes:
        - name: config
          emptyDir: {}
{{- end }}
