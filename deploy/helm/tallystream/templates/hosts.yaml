{{- $labels := include "tallystream.formatLabels" . }}
{{- range $host, $nodes := include "tallystream.listNodesByHost" . | fromJson }}
---
# A virtual address, which stays the same when the pod is replaced.
apiVersion: v1
kind: Service
metadata:
  name: {{ $host }}
  labels:
    {{- $labels | nindent 4 }}
spec:
  # Nodes become ready only by reaching each other.
  publishNotReadyAddresses: true
  selector:
    {{- $labels | nindent 4 }}
    app.kubernetes.io/component: {{ $host }}
  ports:
    {{- range $node := $nodes }}
    {{- range $kind := list "node" "http" "site" }}
    {{- with get $node (printf "%s_port" $kind) }}
    - name: {{ $node.name }}-{{ $kind }}
      port: {{ . }}
    {{- end }}
    {{- end }}
    {{- end }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $host }}
  labels:
    {{- $labels | nindent 4 }}
spec:
  serviceName: {{ $host }}
  replicas: 1
  # A rolling update of every StatefulSet would stop all hosts at once.
  updateStrategy:
    type: OnDelete
  selector:
    matchLabels:
      {{- $labels | nindent 6 }}
      app.kubernetes.io/component: {{ $host }}
  template:
    metadata:
      labels:
        {{- $labels | nindent 8 }}
        app.kubernetes.io/component: {{ $host }}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      imagePullSecrets: {{ toJson $.Values.imagePullSecrets }}
      nodeSelector: {{ toJson $.Values.nodeSelector }}
      tolerations: {{ toJson $.Values.tolerations }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile:
          type: RuntimeDefault
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: {{ $.Values.topologyKey }}
              labelSelector:
                matchLabels:
                  {{- $labels | nindent 18 }}
      containers:
        {{- range $nodes }}
        - name: {{ .name | quote }}
          image: {{ $.Values.image | quote }}
          args:
            - node
            - --config=/etc/tallystream/configuration/cluster.conf
            - --name={{ .name }}
            - --listen-address=0.0.0.0
            - --own-cgroup
          env: {{ toJson $.Values.env }}
          resources: {{ toJson (get $.Values.resources .role) }}
          readinessProbe:
            httpGet:
              scheme: HTTPS
              path: /ready
              port: {{ .http_port }}
            timeoutSeconds: 5
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities:
              drop: [ALL]
          volumeMounts:
            - { name: configuration, mountPath: /etc/tallystream/configuration }
            - { name: credentials-{{ .name }}, mountPath: /etc/tallystream/credentials }
            - { name: data, mountPath: /var/lib/tallystream }
            - { name: temporary, mountPath: /tmp, subPath: {{ .name | quote }} }
            {{- range $.Values.extraVolumeMounts }}
            - {{ toJson . }}
            {{- end }}
        {{- end }}
      volumes:
        - name: configuration
          configMap:
            name: {{ $.Release.Name }}-configuration
        - name: temporary
          emptyDir: {}
        {{- range $nodes }}
        - name: credentials-{{ .name }}
          secret:
            secretName: {{ $host }}-credentials
            defaultMode: 0440
            items:
              - { key: {{ .name }}.pem, path: nodes/{{ .name }}.pem }
              - { key: revocations.txt, path: revocations.txt }
        {{- end }}
        {{- range $.Values.extraVolumes }}
        - {{ toJson . }}
        {{- end }}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $.Values.storage.className }}
        storageClassName: {{ . }}
        {{- end }}
        resources:
          requests:
            storage: {{ $.Values.storage.size }}
{{- end }}
