# Three secured nodes, one in each zone. docs/deployment.md has the steps, and says what has not been run.
apiVersion: v1
kind: Service
metadata: {name: driftproof}
spec:
  # Clients and nodes connect to every node by its own name.
  clusterIP: None
  # A node is not ready until it has reached its peers.
  publishNotReadyAddresses: true
  selector: {app: driftproof}
  ports:
    - {name: grpc, port: 7400}
    - {name: http, port: 7401}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: driftproof}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: driftproof}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: driftproof}
spec:
  serviceName: driftproof
  replicas: 3
  # With OrderedReady, the first node would wait for a majority that is never started.
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: {app: driftproof}
  template:
    metadata:
      labels: {app: driftproof}
    spec:
      # It covers --shutdown-delay, which replaces a preStop hook, and the requests in progress.
      terminationGracePeriodSeconds: 30
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          minDomains: 3
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app: driftproof}
      containers:
        - name: driftproof
          image: driftproof # Replace it with the image in your registry.
          args:
            - node
            - --data-dir=/data/node
            - --listen=0.0.0.0:7400
            - --advertise=$(POD_NAME).$(DOMAIN):7400
            - --join=driftproof-0.$(DOMAIN):7400,driftproof-1.$(DOMAIN):7400,driftproof-2.$(DOMAIN):7400
            - --zone=$(ZONE)
            - --cert-dir=/certs
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: NAMESPACE
              valueFrom: {fieldRef: {fieldPath: metadata.namespace}}
            - name: DOMAIN
              value: driftproof.$(NAMESPACE).svc.cluster.local
            # The node refuses an empty --zone, so a missing label cannot put all replicas into one zone.
            - name: ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
          ports:
            - {name: grpc, containerPort: 7400}
            - {name: http, containerPort: 7401}
          # There is no liveness probe: a node exits by itself after a fatal error.
          readinessProbe:
            httpGet: {path: /readyz, port: http, scheme: HTTPS}
            periodSeconds: 2
          resources:
            # The node takes half of the limit, and leaves the rest to the page cache.
            requests: {cpu: "2", memory: 8Gi}
            limits: {memory: 8Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: certs, mountPath: /certs, readOnly: true}
            - {name: boot-memory, mountPath: /dev/shm}
      volumes:
        - name: certs
          secret: {secretName: driftproof-certs, defaultMode: 0440}
        # It outlasts a restart of the container, which therefore does not count as a reboot.
        - name: boot-memory
          emptyDir: {medium: Memory, sizeLimit: 16Mi}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 100Gi}
---
# HTTP and gRPC clients use this Service. Unlike the headless one, it omits a pod that is starting, stopping or cut off.
apiVersion: v1
kind: Service
metadata: {name: driftproof-client}
spec:
  selector: {app: driftproof}
  ports:
    - {name: grpc, port: 7400}
    - {name: http, port: 7401}
