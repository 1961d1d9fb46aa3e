# An orderbus cluster of three pods, one in each zone; see docs/containers.md.
# Pod orderbus-N is zone N, and runs the nodes controller-N, storage-N and broker-N.
apiVersion: v1
kind: Service
metadata:
  name: orderbus
spec:
  clusterIP: None
  # A node becomes ready only after it has reached the others, so their names must resolve before.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: orderbus}
  ports:
    - {name: broker, port: 7100}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: orderbus
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: orderbus}
---
# Other pods reach only the brokers and the HTTPS ports. A kubelet always reaches its pods' probe ports.
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: orderbus
spec:
  podSelector:
    matchLabels: {app.kubernetes.io/name: orderbus}
  ingress:
    - ports: [{port: 7100}, {port: 7001}, {port: 7101}, {port: 7201}]
    - ports: [{port: 7000}, {port: 7200}]
      from:
        - podSelector:
            matchLabels: {app.kubernetes.io/name: orderbus}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: orderbus
spec:
  serviceName: orderbus
  replicas: 3
  # The controllers start only together. Updates still replace one pod at a time.
  podManagementPolicy: Parallel
  # A restarted broker takes its streams back after its hold-down.
  minReadySeconds: 30
  selector:
    matchLabels: {app.kubernetes.io/name: orderbus}
  template:
    metadata:
      labels: {app.kubernetes.io/name: orderbus}
    spec:
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: topology.kubernetes.io/zone
              labelSelector:
                matchLabels: {app.kubernetes.io/name: orderbus}
      # The controller's preStop hook takes 4 s, and its drain at most 20 s.
      terminationGracePeriodSeconds: 30
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: controller
          image: orderbus
          args: [controller, --config, /etc/orderbus/cluster.yaml, --node, controller-$(ZONE), --probe-listen, "0.0.0.0:7002"]
          env: &environment
            - name: ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}}
            # A new pod has a new IP address, and the JVM would keep the old one for 30 s.
            - {name: ORDERBUS_JAVA_OPTS, value: -Dsun.net.inetaddr.ttl=2 -Dsun.net.inetaddr.negative.ttl=1}
          ports:
            - {name: controller, containerPort: 7000}
            - {name: https-control, containerPort: 7001}
          resources:
            limits: {cpu: 1, memory: 2Gi} # The requests default to these.
          livenessProbe: {httpGet: {path: /health, port: 7002}, timeoutSeconds: 5, periodSeconds: 10, failureThreshold: 6}
          readinessProbe: {httpGet: {path: /ready, port: 7002}, timeoutSeconds: 5, periodSeconds: 2}
          # The broker and the target drain first, while all three controllers run.
          lifecycle: {preStop: {exec: {command: [sleep, "4"]}}}
          securityContext: &restrictions
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: config, mountPath: /etc/orderbus, readOnly: true}
            - {name: controller-0, mountPath: /etc/orderbus/credentials/controller-0, readOnly: true}
            - {name: controller-1, mountPath: /etc/orderbus/credentials/controller-1, readOnly: true}
            - {name: controller-2, mountPath: /etc/orderbus/credentials/controller-2, readOnly: true}
            - {name: controller-data, mountPath: /var/lib/orderbus}
            - {name: temporary, mountPath: /tmp, subPath: controller}
        - name: storage
          image: orderbus
          args: [storage, --config, /etc/orderbus/cluster.yaml, --node, storage-$(ZONE), --probe-listen, "0.0.0.0:7202", --warm-up=true]
          env: *environment
          ports:
            - {name: storage, containerPort: 7200}
            - {name: https-storage, containerPort: 7201}
          resources:
            limits: {cpu: 3, memory: 4Gi} # The requests default to these.
          livenessProbe: {httpGet: {path: /health, port: 7202}, timeoutSeconds: 5, periodSeconds: 10, failureThreshold: 6}
          readinessProbe: {httpGet: {path: /ready, port: 7202}, timeoutSeconds: 5, periodSeconds: 2}
          securityContext: *restrictions
          volumeMounts:
            - {name: config, mountPath: /etc/orderbus, readOnly: true}
            - {name: storage-0, mountPath: /etc/orderbus/credentials/storage-0, readOnly: true}
            - {name: storage-1, mountPath: /etc/orderbus/credentials/storage-1, readOnly: true}
            - {name: storage-2, mountPath: /etc/orderbus/credentials/storage-2, readOnly: true}
            - {name: storage-data, mountPath: /var/lib/orderbus}
            - {name: temporary, mountPath: /tmp, subPath: storage}
        - name: broker
          image: orderbus
          args: [broker, --config, /etc/orderbus/cluster.yaml, --node, broker-$(ZONE), --probe-listen, "0.0.0.0:7102", --warm-up=true]
          env: *environment
          ports:
            - {name: broker, containerPort: 7100}
            - {name: https-broker, containerPort: 7101}
          resources:
            limits: {cpu: 4, memory: 6Gi} # The requests default to these.
          livenessProbe: {httpGet: {path: /health, port: 7102}, timeoutSeconds: 5, periodSeconds: 10, failureThreshold: 6}
          readinessProbe: {httpGet: {path: /ready, port: 7102}, timeoutSeconds: 5, periodSeconds: 2}
          securityContext: *restrictions
          volumeMounts:
            - {name: config, mountPath: /etc/orderbus, readOnly: true}
            - {name: broker-0, mountPath: /etc/orderbus/credentials/broker-0, readOnly: true}
            - {name: broker-1, mountPath: /etc/orderbus/credentials/broker-1, readOnly: true}
            - {name: broker-2, mountPath: /etc/orderbus/credentials/broker-2, readOnly: true}
            - {name: temporary, mountPath: /tmp, subPath: broker}
      volumes:
        - {name: temporary, emptyDir: {}}
        - {name: config, secret: {secretName: orderbus-config, defaultMode: 0440}}
        - {name: controller-0, secret: {secretName: orderbus-controller-0, defaultMode: 0440}}
        - {name: controller-1, secret: {secretName: orderbus-controller-1, defaultMode: 0440}}
        - {name: controller-2, secret: {secretName: orderbus-controller-2, defaultMode: 0440}}
        - {name: storage-0, secret: {secretName: orderbus-storage-0, defaultMode: 0440}}
        - {name: storage-1, secret: {secretName: orderbus-storage-1, defaultMode: 0440}}
        - {name: storage-2, secret: {secretName: orderbus-storage-2, defaultMode: 0440}}
        - {name: broker-0, secret: {secretName: orderbus-broker-0, defaultMode: 0440}}
        - {name: broker-1, secret: {secretName: orderbus-broker-1, defaultMode: 0440}}
        - {name: broker-2, secret: {secretName: orderbus-broker-2, defaultMode: 0440}}
  volumeClaimTemplates:
    - metadata: {name: controller-data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 10Gi}}
    # The WAL, and spill for an outage of the object store: 5 minutes at 150 MB/s. See docs/sizing.md.
    - metadata: {name: storage-data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 80Gi}}
