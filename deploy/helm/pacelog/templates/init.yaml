{{- /* Not a hook: with --wait, Helm runs post-install hooks after the pods are ready, which needs this job. */}}
{{- if and .Release.IsInstall (not .Values.clusterId) }}
{{- $labels := include "pacelog.labels" (list . "init") }}
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-init
  labels: {{- $labels | nindent 4 }}
spec:
  backoffLimit: 20
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
    spec:
      {{- include "pacelog.podDefaults" . | nindent 6 }}
      restartPolicy: OnFailure
      containers:
        - name: init
          image: {{ include "pacelog.image" . | quote }}
          command:
            - pacelog
            - cluster
            - init
            - --server={{ include "pacelog.nodeHost" (list . (int .Values.firstNodeId)) }}:9480
            - --timeout=5m
            {{- if not .Values.insecure }}
            - --tls-dir=/etc/pacelog/admin
            {{- end }}
          {{- include "pacelog.containerSecurity" . | nindent 10 }}
      {{- if not .Values.insecure }}
          volumeMounts:
            - {name: admin, mountPath: /etc/pacelog/admin, readOnly: true}
      volumes:
        - name: admin
          secret: {secretName: {{ quote .Values.tls.adminSecret }}, defaultMode: 288} # 0440
      {{- end }}
{{- end }}
