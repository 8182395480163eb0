# One agent in each pod. See README.md.
apiVersion: batch/v1
kind: Job
metadata:
  name: ranking-nightly
spec:
  completionMode: Indexed
  completions: 8
  parallelism: 8
  # A host that keeps failing or is refused (exit status 2) loses only its own index.
  backoffLimitPerIndex: 4
  # An agent exits with status 0 only after the export is published.
  successPolicy:
    rules:
      - succeededCount: 1
  podFailurePolicy:
    rules:
      # Evictions and preemptions do not count as failures. A new pod joins at the next commit.
      - action: Ignore
        onPodConditions:
          - type: DisruptionTarget
            status: "True"
      # These concern all hosts: the export was withheld (3), or the job is stopped (4).
      - action: FailJob
        onExitCodes:
          containerName: agent
          operator: In
          values: [3, 4]
  template:
    metadata:
      labels:
        app: ranking-nightly
    spec:
      restartPolicy: Never
      # After SIGTERM the agent waits for a commit.
      terminationGracePeriodSeconds: 120
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels:
                  app: ranking-nightly
      containers:
        - name: agent
          image: shardembed:0.5.0
          command: [shardembed, agent, /job/job.toml]
          args:
            - --job-id=$(JOB_ID)
            - --etcd=http://etcd:2379
            - --name=$(POD_NAME)
            - --address=$(POD_IP):7700
            - --metrics-address=$(POD_IP):9100
            - --workers=8
            - --min-hosts=8
            - --state-dir=/state
            # An emptyDir is deleted with its pod, so commits go to object storage.
            - --set=commit.url=s3://ranking/commits/$(JOB_ID)
            - --output=s3://ranking/model
          env:
            # Use a new value for each night. The same value resumes.
            - name: JOB_ID
              value: ranking-night-1
            - name: POD_NAME
              valueFrom:
                fieldRef:
                  fieldPath: metadata.name
            - name: POD_IP
              valueFrom:
                fieldRef:
                  fieldPath: status.podIP
            # Kubernetes 1.35 and later copy this label from the node. Without it, the value is empty.
            - name: SHARDEMBED_FAILURE_DOMAIN
              valueFrom:
                fieldRef:
                  fieldPath: metadata.labels['topology.kubernetes.io/zone']
          envFrom:
            # SHARDEMBED_TOKEN, AWS_REGION, AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY
            - secretRef:
                name: shardembed
          ports:
            - name: hosts
              containerPort: 7700
            - name: metrics
              containerPort: 9100
          # Not a liveness probe: /healthz also fails while the job has no coordinator.
          readinessProbe:
            httpGet:
              path: /healthz
              port: metrics
          resources:
            # Shards are in a memfd. They count toward the memory limit and need no /dev/shm.
            requests:
              cpu: "10"
              memory: 96Gi
            limits:
              memory: 96Gi
          volumeMounts:
            - name: job
              mountPath: /job
            - name: state
              mountPath: /state
      volumes:
        - name: job
          configMap:
            name: ranking-job
        - name: state
          emptyDir: {}
