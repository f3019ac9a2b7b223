# Five nodes in the namespace "starling"; any number from three will do. First make the secret, and then
# run `starling init` once, as in docs/kubernetes.md. Every machine needs the label of its zone.
apiVersion: v1
kind: Service
metadata:
  name: nodes
  namespace: starling
spec:
  clusterIP: None
  # Nodes must find each other before any of them can be ready.
  publishNotReadyAddresses: true
  selector: {app: starling}
  ports:
    - {name: nodes, port: 7100}
---
apiVersion: v1
kind: Service
metadata:
  name: api
  namespace: starling
spec:
  selector: {app: starling}
  ports:
    - {name: api, port: 7000}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: starling
  namespace: starling
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: starling}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: starling
  namespace: starling
spec:
  serviceName: nodes
  replicas: 5
  # No node is ready until all the seeds are up.
  podManagementPolicy: Parallel
  # Lets a restarted node's compiler warm up, and its work come back, before the next one stops.
  minReadySeconds: 15
  updateStrategy:
    type: RollingUpdate
    rollingUpdate: {maxUnavailable: 1}
  selector:
    matchLabels: {app: starling}
  template:
    metadata:
      labels: {app: starling}
    spec:
      # Scaling down and rollouts ask no disruption budget. So a node that the others still need keeps running, and
      # hands over its copies. Any other stops within seconds.
      terminationGracePeriodSeconds: 7205
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: starling}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app: starling}
      containers:
        - name: node
          image: starling:0.9.0
          args:
            - node
            - --dir=/var/lib/starling
            - --name=$(POD).nodes.starling.svc:7100
            - --api=$(POD).nodes.starling.svc:7000
            - --bind=0.0.0.0
            - --seeds=starling-0.nodes.starling.svc:7100,starling-1.nodes.starling.svc:7100,starling-2.nodes.starling.svc:7100
            - --machine=$(MACHINE)
            - --zone=$(ZONE)
            - --stop-within=7200
            - --tls=/etc/starling/tls
            - --tokens=/etc/starling/tls/tokens
          env:
            - name: POD
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: MACHINE
              valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
            # Kubernetes copies this label from the machine, from version 1.35 on.
            - name: ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
            # Put the id that `starling init` prints into this map. A pod that is replaced needs it to start. It then
            # refuses the volume of another cluster, and founds no second one if its own volume is lost.
            - name: STARLING_CLUSTER_ID
              valueFrom: {configMapKeyRef: {name: starling-cluster, key: id, optional: true}}
            # The root is read-only. Notes that are kept here last as long as the pod.
            - name: XDG_STATE_HOME
              value: /tmp/notes
            # With no CPU limit, which would pause the node, the JVM would count all the machine's cores.
            - name: STARLING_JAVA_OPTS
              value: -XX:ActiveProcessorCount=4
          ports:
            - {name: api, containerPort: 7000}
            - {name: nodes, containerPort: 7100}
          # As /readyz, but a restarted node passes only once it has caught up and the next may go. A rollout and the
          # disruption budget wait for that. After a rollout of a new release, run `starling upgrade`.
          readinessProbe:
            httpGet: {path: "/settledz?once=true", port: api, scheme: HTTPS}
            periodSeconds: 2
          resources:
            requests: {cpu: "4", memory: 4Gi}
            limits: {memory: 4Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/starling}
            - {name: tls, mountPath: /etc/starling/tls, readOnly: true}
            # Netty unpacks its native library here.
            - {name: tmp, mountPath: /tmp}
      volumes:
        - name: tls
          secret: {secretName: starling-tls, defaultMode: 0440}
        - name: tmp
          emptyDir: {}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 20Gi}
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: backups
  namespace: starling
spec:
  accessModes: [ReadWriteOnce]
  resources:
    requests: {storage: 20Gi}
---
# A backup every hour, of which the newest 24 are kept.
apiVersion: batch/v1
kind: CronJob
metadata:
  name: backup
  namespace: starling
spec:
  schedule: "17 * * * *"
  concurrencyPolicy: Forbid
  jobTemplate:
    spec:
      activeDeadlineSeconds: 3000
      template:
        spec:
          restartPolicy: OnFailure
          automountServiceAccountToken: false
          enableServiceLinks: false
          securityContext:
            runAsNonRoot: true
            fsGroup: 10001
            seccompProfile: {type: RuntimeDefault}
          containers:
            - name: backup
              image: starling:0.9.0
              workingDir: /backups
              command:
                - sh
                - -ec
                - |
                  starling backup "fleet-$(date -u +%Y%m%dT%H%M%SZ).backup"
                  ls -r fleet-*.backup | tail -n +25 | xargs -r rm
              env:
                - {name: STARLING_SERVER, value: "api.starling.svc:7000"}
                - {name: STARLING_CA, value: /etc/starling/tls/ca.crt}
                - name: STARLING_TOKEN
                  valueFrom: {secretKeyRef: {name: starling-admin, key: admin.token}}
                - name: STARLING_CLUSTER_ID
                  valueFrom: {configMapKeyRef: {name: starling-cluster, key: id}}
              resources:
                requests: {cpu: 500m, memory: 1Gi}
                limits: {memory: 1Gi}
              securityContext:
                allowPrivilegeEscalation: false
                readOnlyRootFilesystem: true
                capabilities: {drop: [ALL]}
              volumeMounts:
                - {name: backups, mountPath: /backups}
                - {name: tls, mountPath: /etc/starling/tls, readOnly: true}
                - {name: tmp, mountPath: /tmp}
          volumes:
            - name: backups
              persistentVolumeClaim: {claimName: backups}
            - name: tls
              secret: {secretName: starling-tls, items: [{key: ca.crt, path: ca.crt}]}
            - name: tmp
              emptyDir: {}
