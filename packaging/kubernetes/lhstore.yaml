# A cluster of five nodes. docs/kubernetes.md says how to install it. Set the image here and in init.yaml.
apiVersion: v1
kind: Service
metadata: {name: lhstore}
spec:
  clusterIP: None
  # A node becomes ready only after the others have reached it by its name.
  publishNotReadyAddresses: true
  selector: {app: lhstore}
  ports: [{name: store, port: 7400}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: lhstore}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: lhstore}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: lhstore}
spec:
  serviceName: lhstore
  replicas: 5
  # No node is ready by itself, so all start together. Updates still take one at a time.
  podManagementPolicy: Parallel
  # It warms up and takes its buckets back, or shows that it can't.
  minReadySeconds: 30
  selector: {matchLabels: {app: lhstore}}
  template:
    metadata: {labels: {app: lhstore}}
    spec:
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, fsGroup: 7400, fsGroupChangePolicy: OnRootMismatch}
      # The cluster takes each pod for a machine of its own.
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - {topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: {app: lhstore}}}
      containers:
        - name: node
          image: lhstore
          args:
            - node
            - --data=/var/lib/lhstore/data
            - --listen=$(POD_IP):7400
            - --advertise=$(POD_NAME).lhstore.$(NAMESPACE).svc:7400
            - --join=lhstore-0.lhstore.$(NAMESPACE).svc:7400,lhstore-1.lhstore.$(NAMESPACE).svc:7400,lhstore-2.lhstore.$(NAMESPACE).svc:7400
            - --probe-listen=$(POD_IP):7401
            - --tls=/etc/lhstore/node
            # The page cache counts against the limit too, and gets the rest.
            - --memory=50%
          env:
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: NAMESPACE, valueFrom: {fieldRef: {fieldPath: metadata.namespace}}}
          ports: [{name: store, containerPort: 7400}, {name: probes, containerPort: 7401}]
          resources:
            limits: {cpu: 8, memory: 16Gi}
          readinessProbe: {httpGet: {path: /ready, port: probes}, periodSeconds: 2, timeoutSeconds: 2}
          livenessProbe: {httpGet: {path: /live, port: probes}, periodSeconds: 10, timeoutSeconds: 5, failureThreshold: 30}
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: data, mountPath: /var/lib/lhstore}
            - {name: tls, mountPath: /etc/lhstore/node, readOnly: true}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - {name: tls, secret: {secretName: lhstore-node, defaultMode: 0440}}
        - {name: tmp, emptyDir: {}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 100Gi}}}
