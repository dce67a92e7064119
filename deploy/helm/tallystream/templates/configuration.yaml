apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-configuration
  labels:
    {{- include "tallystream.formatLabels" . | nindent 4 }}
data:
  cluster.conf: |
    {{- .Values.configuration | trim | nindent 4 }}
    data_root = /var/lib/tallystream
    credentials = /etc/tallystream/credentials
