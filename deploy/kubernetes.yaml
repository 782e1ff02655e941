# Three coordinators, three ingest workers, two compute workers and two frontends. See docs/operations/services.md.
apiVersion: v1
kind: List
items:
  # Nodes become ready only together, so their names must resolve before that.
  - apiVersion: v1
    kind: Service
    metadata: {name: tidemark-nodes}
    spec:
      clusterIP: None
      publishNotReadyAddresses: true
      selector: {app: tidemark}
      ports: [{name: node, port: 7001}, {name: https, port: 8001}]

  - apiVersion: apps/v1
    kind: StatefulSet
    metadata: {name: tidemark-coordinator}
    spec:
      <<: &common
        serviceName: tidemark-nodes
        podManagementPolicy: Parallel
        # A rolling update would restart one pod of each role at once, and wait only for that pod's readiness.
        updateStrategy: {type: OnDelete}
      replicas: 3
      selector: {matchLabels: &coordinator {app: tidemark, role: coordinator}}
      # A claim replaces the template's volume of the same name.
      volumeClaimTemplates:
        - metadata: {name: data}
          spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 10Gi}}}
      template:
        metadata: {labels: *coordinator}
        spec: &pod
          automountServiceAccountToken: false
          enableServiceLinks: false
          securityContext:
            runAsNonRoot: true
            fsGroup: 10001
            fsGroupChangePolicy: OnRootMismatch
            seccompProfile: {type: RuntimeDefault}
          # Each pod looks like a host of its own to the placement, so two of one role must not share a machine.
          affinity:
            podAntiAffinity:
              requiredDuringSchedulingIgnoredDuringExecution:
                - topologyKey: kubernetes.io/hostname
                  labelSelector: &all {matchLabels: {app: tidemark}}
                  matchLabelKeys: [role]
          topologySpreadConstraints:
            - topologyKey: topology.kubernetes.io/zone
              maxSkew: 1
              whenUnsatisfiable: ScheduleAnyway
              labelSelector: *all
              matchLabelKeys: [role]
          volumes:
            - {name: data, emptyDir: {}}
            - {name: credentials, secret: {secretName: tidemark, defaultMode: 0440}}
          containers:
            - name: node
              image: tidemark
              command:
                - sh
                - -c
                - |
                  case $ROLE in
                    coordinator) set -- ${INITIALIZE:+--initialize} ;;
                    frontend) set -- --sql-listen=0.0.0.0:6875 --superuser-password-file=/etc/tidemark/password ;;
                  esac
                  prefix=tidemark-coordinator suffix=tidemark-nodes:7001
                  exec tidemark node --role="$ROLE" --name="$POD" ${ZONE:+--zone="$ZONE"} \
                    --coordinators=$prefix-0.$suffix,$prefix-1.$suffix,$prefix-2.$suffix \
                    --listen=0.0.0.0:7001 --advertise="$POD.$suffix" --http-listen=0.0.0.0:8001 \
                    --data-dir=/var/lib/tidemark/node --certificates-dir=/etc/tidemark --log-json "$@"
              env:
                - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
                - {name: ROLE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['role']"}}}
                - {name: ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
                - {name: INITIALIZE, valueFrom: {configMapKeyRef: {name: tidemark-initialize, key: initialize, optional: true}}}
              ports: [{name: https, containerPort: 8001}]
              # There is no liveness probe, because every node fails /readyz while the coordinators have no quorum.
              readinessProbe: {httpGet: {path: /readyz, port: 8001, scheme: HTTPS}, periodSeconds: 2, timeoutSeconds: 2}
              resources: {requests: {cpu: "2", memory: 8Gi}, limits: {memory: 8Gi}}
              securityContext: {allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
              volumeMounts:
                - {name: data, mountPath: /var/lib/tidemark}
                - {name: credentials, mountPath: /etc/tidemark, readOnly: true}

  - apiVersion: apps/v1
    kind: StatefulSet
    metadata: {name: tidemark-ingest}
    spec:
      <<: *common
      replicas: 3
      selector: {matchLabels: &ingest {app: tidemark, role: ingest}}
      volumeClaimTemplates:
        - metadata: {name: data}
          spec: {accessModes: [ReadWriteOnce], resources: {requests: {storage: 100Gi}}}
      template: {metadata: {labels: *ingest}, spec: *pod}

  - apiVersion: apps/v1
    kind: StatefulSet
    metadata: {name: tidemark-compute}
    spec:
      <<: *common
      replicas: 2
      selector: {matchLabels: &compute {app: tidemark, role: compute}}
      template: {metadata: {labels: *compute}, spec: *pod}

  - apiVersion: apps/v1
    kind: StatefulSet
    metadata: {name: tidemark-frontend}
    spec:
      <<: *common
      replicas: 2
      selector: {matchLabels: &frontend {app: tidemark, role: frontend}}
      template: {metadata: {labels: *frontend}, spec: *pod}

  - apiVersion: v1
    kind: Service
    metadata: {name: tidemark}
    spec:
      selector: *frontend
      ports: [{name: sql, port: 6875}, {name: https, port: 8001}]

  # An eviction waits until every other node is ready.
  - apiVersion: policy/v1
    kind: PodDisruptionBudget
    metadata: {name: tidemark}
    spec: {maxUnavailable: 1, selector: *all}
