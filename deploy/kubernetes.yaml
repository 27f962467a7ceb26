# Create the key, edit the ConfigMap and the image, then apply:
#   fedsearch keygen | kubectl create secret generic fedsearch --from-file=token.keys=/dev/stdin \
#     --from-literal=oidc-client-secret=...
#   kubectl apply -f deploy/kubernetes.yaml
# Expose the Service through an ingress that terminates TLS. It needs no session affinity.
apiVersion: v1
kind: ConfigMap
metadata:
  name: fedsearch
data:
  fedsearch.yaml: |
    listen: 0.0.0.0:8080
    token_key_file: token.keys
    memory_limit: 512MiB
    peers: dns:fedsearch-peers:8080
    drain_delay: 10s   # time for the ingress to stop sending requests
    audit_log: stdout
    auth:
      mode: oidc
      issuer: https://login.example.com
      client_id: fedsearch
      client_secret: ${OIDC_CLIENT_SECRET}
      public_url: https://search.example.com
      grants:
        investigators: ["*"]
    sources:
      - name: mail-de
        type: native
        url: https://mail-de.example.com
        fields:
          custodian: {type: keyword, pushdown: exact}
          text: {type: text}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: fedsearch
spec:
  replicas: 3
  strategy:
    rollingUpdate: {maxUnavailable: 0, maxSurge: 25%}
  selector:
    matchLabels: {app: fedsearch}
  template:
    metadata:
      labels: {app: fedsearch}
    spec:
      automountServiceAccountToken: false
      # More than drain_delay + source_timeout + 30 s.
      terminationGracePeriodSeconds: 60
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        fsGroup: 65532
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: fedsearch}
      containers:
        - name: fedsearch
          image: registry.example.com/fedsearch:latest
          ports:
            - {name: http, containerPort: 8080}
          env:
            - name: OIDC_CLIENT_SECRET
              valueFrom:
                secretKeyRef: {name: fedsearch, key: oidc-client-secret}
          resources:
            requests: {cpu: "1", memory: 640Mi}
            # memory_limit, plus the socket buffers that the kernel charges to the container.
            limits: {memory: 640Mi}
          readinessProbe:
            httpGet: {path: /readyz, port: http}
            periodSeconds: 2
            # A saturated node refuses the excess itself. Removing it would only overload the others.
            timeoutSeconds: 5
          livenessProbe:
            httpGet: {path: /healthz, port: http}
            timeoutSeconds: 5
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            # Without subPath, so that updates reach the running node.
            - {name: configuration, mountPath: /etc/fedsearch, readOnly: true}
      volumes:
        - name: configuration
          projected:
            defaultMode: 0440
            sources:
              - configMap: {name: fedsearch}
              - secret:
                  name: fedsearch
                  items:
                    - {key: token.keys, path: token.keys}
---
apiVersion: v1
kind: Service
metadata:
  name: fedsearch
spec:
  selector: {app: fedsearch}
  ports:
    - {name: http, port: 80, targetPort: http}
---
# Resolves to the address of every pod, for `peers`. A pod stays listed while it starts or fails its probe, so that
# the owners of sources change only when pods come and go.
apiVersion: v1
kind: Service
metadata:
  name: fedsearch-peers
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: fedsearch}
  ports:
    # The name keeps a service mesh from treating the links as HTTP.
    - {name: tcp-peers, port: 8080, targetPort: http}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: fedsearch
spec:
  maxUnavailable: 33%
  selector:
    matchLabels: {app: fedsearch}
