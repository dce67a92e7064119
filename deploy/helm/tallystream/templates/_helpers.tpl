{{/*
Returns JSON that maps each host's first DNS label, which names its Service, to its nodes.
It reads the node entries as `tally cluster init` writes them, one on each line.
*/}}
{{- define "tallystream.listNodesByHost" -}}
{{- $text := required "configuration is empty; pass --set-file configuration=DIR/cluster.conf" .Values.configuration -}}
{{- $text = regexReplaceAll `(?m)^\s*(#|//).*$` $text "" -}}
{{- $nodesByHost := dict -}}
{{- $entries := regexFindAll `(?m)^[ \t]*\{.*\bnode_port\b.*\},?[ \t\r]*$` $text -1 -}}
{{- if or (empty $entries) (ne (len $entries) (len (regexFindAll `\bnode_port\b` $text -1))) -}}
  {{- fail "configuration must have each node on one line, as { name = ..., role = ..., host = ..., node_port = ..., http_port = ... }" -}}
{{- end -}}
{{- range $entries -}}
  {{- $node := dict -}}
  {{- range regexFindAll `\w+\s*=\s*"?[\w.:-]+` . -1 -}}
    {{- $pair := splitList "=" (replace `"` "" . | nospace) -}}
    {{- $_ := set $node (first $pair) (last $pair) -}}
  {{- end -}}
  {{- if not (regexMatch `^[a-z0-9]([a-z0-9-]*[a-z0-9])?$` (default "" $node.name)) -}}
    {{- fail (printf "name=%v must consist of lowercase letters, digits and hyphens, because it names a container" $node.name) -}}
  {{- end -}}
  {{- if not (regexMatch (printf `^[a-z]([a-z0-9-]*[a-z0-9])?\.%s\.svc(\..+)?$` $.Release.Namespace) (default "" $node.host)) -}}
    {{- fail (printf "host=%v of %s must be SERVICE.%s.svc" $node.host $node.name $.Release.Namespace) -}}
  {{- end -}}
  {{- $host := first (splitList "." $node.host) -}}
  {{- $_ := set $nodesByHost $host (append (default list (get $nodesByHost $host)) $node) -}}
{{- end -}}
{{- toJson $nodesByHost -}}
{{- end -}}

{{- define "tallystream.formatLabels" -}}
app.kubernetes.io/name: {{ .Chart.Name }}
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end -}}
