# Creates the cluster, once: kubectl create -f init.yaml. Run beside nodes that have lost their volumes, it would create a second
# one. So it has no name, which keeps `kubectl apply` from running it.
apiVersion: batch/v1
kind: Job
metadata: {generateName: lhstore-init-}
spec:
  ttlSecondsAfterFinished: 600
  template:
    spec:
      restartPolicy: OnFailure
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, fsGroup: 7400}
      containers:
        - name: init
          image: lhstore
          args:
            - init
            - --if-needed
            - --cluster=lhstore-0.lhstore.$(NAMESPACE).svc:7400,lhstore-1.lhstore.$(NAMESPACE).svc:7400,lhstore-2.lhstore.$(NAMESPACE).svc:7400
            - --tls=/etc/lhstore/admin
            - --timeout=5m
          env:
            - {name: NAMESPACE, valueFrom: {fieldRef: {fieldPath: metadata.namespace}}}
          volumeMounts: [{name: tls, mountPath: /etc/lhstore/admin, readOnly: true}]
      volumes:
        - {name: tls, secret: {secretName: lhstore-admin, defaultMode: 0440}}
