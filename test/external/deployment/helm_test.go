//go:build external

package deployment

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl/scram"
	"go.yaml.in/yaml/v3"

	"pacelog/internal/version"
	"pacelog/test/testcluster"
)

const (
	chartDirectory = repositoryRoot + "/deploy/helm/pacelog"
	internalHost   = "log-kafka.data.svc.cluster.local"
	externalHost   = "kafka.example.com"
)

type manifest struct {
	Kind     string
	Metadata struct{ Name string }
	Data     map[string]string
	Spec     struct {
		Replicas int
		Ordinals struct{ Start int }
		Ports    []struct{ Port int }

		UpdateStrategy struct{ Type string } `yaml:"updateStrategy"`

		Template struct {
			Metadata struct{ Annotations map[string]string }
			Spec     struct {
				InitContainers []containerSpec `yaml:"initContainers"`
				Containers     []containerSpec
			}
		}
	}
}

type containerSpec struct {
	Command []string
	Env     []struct {
		Name, Value string
		ValueFrom   struct {
			FieldRef struct {
				FieldPath string `yaml:"fieldPath"`
			} `yaml:"fieldRef"`
		} `yaml:"valueFrom"`
	}
	Ports []struct {
		Name          string
		ContainerPort int `yaml:"containerPort"`
	}
	VolumeMounts []struct {
		Name      string
		MountPath string `yaml:"mountPath"`
	} `yaml:"volumeMounts"`
	Liveness  probe `yaml:"livenessProbe"`
	Readiness probe `yaml:"readinessProbe"`
}

type probe struct {
	HTTPGet struct{ Path, Port, Scheme string } `yaml:"httpGet"`
}

// runHelm runs a command that contacts no cluster.
func runHelm(t *testing.T, arguments ...string) testcluster.Result {
	command := exec.Command(repositoryRoot+"/.cache/deployment/helm", append(arguments, "--kube-version=1.34.0", "--set=image.repository=pacelog")...)
	return testcluster.RunCommand(t, command, "")
}

// renderChart returns the manifests by KIND/NAME.
func renderChart(t *testing.T, arguments ...string) map[string]*manifest {
	result := runHelm(t, append([]string{"template", "log", chartDirectory, "--namespace=data"}, arguments...)...)
	require.Zero(t, result.ExitCode, result.Stderr)
	manifests := map[string]*manifest{}
	for decoder := yaml.NewDecoder(strings.NewReader(result.Stdout)); ; {
		decoded := &manifest{}
		err := decoder.Decode(decoded)
		if errors.Is(err, io.EOF) {
			return manifests
		}
		require.NoError(t, err)
		manifests[decoded.Kind+"/"+decoded.Metadata.Name] = decoded
	}
}

// buildContainer resolves labels, $(NAME) references and volumes as the kubelet does.
func (s *containerSpec) buildContainer(host string, labels, volumes map[string]string) container {
	c := container{host: host, command: s.Command, environment: map[string]string{}, mounts: map[string]string{}}
	for _, variable := range s.Env {
		label := strings.TrimSuffix(strings.TrimPrefix(variable.ValueFrom.FieldRef.FieldPath, "metadata.labels['"), "']")
		c.environment[variable.Name] = regexp.MustCompile(`\$\(\w+\)`).ReplaceAllStringFunc(cmp.Or(variable.Value, labels[label]),
			func(reference string) string { return c.environment[strings.Trim(reference, "$()")] })
	}
	for _, mount := range s.VolumeMounts {
		c.mounts[mount.MountPath] = volumes[mount.Name]
	}
	return c
}

func (s *containerSpec) waitForProbes(t *testing.T, address string, tlsConfig *tls.Config) {
	t.Helper()
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}, Timeout: 2 * time.Second}
	portNumbers := map[string]int{}
	for _, port := range s.Ports {
		portNumbers[port.Name] = port.ContainerPort
	}
	for _, p := range []probe{s.Liveness, s.Readiness} {
		url := fmt.Sprintf("%s://%s:%d%s", strings.ToLower(cmp.Or(p.HTTPGet.Scheme, "http")), address, portNumbers[p.HTTPGet.Port], p.HTTPGet.Path)
		waitUntil(t, func(c *assert.CollectT) {
			response, err := client.Get(url)
			require.NoError(c, err)
			defer response.Body.Close()
			require.Equal(c, http.StatusOK, response.StatusCode, url)
		})
	}
}

// mountSecret copies a directory in the layout of a Secret's volume.
func mountSecret(t *testing.T, sourceDirectory string) string {
	directory := t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(directory, "..1"), 0o755))
	require.NoError(t, os.Symlink("..1", filepath.Join(directory, "..data")))
	for _, name := range []string{"ca.crt", "tls.crt", "tls.key"} {
		content, err := os.ReadFile(filepath.Join(sourceDirectory, name))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(directory, "..1", name), content, 0o440))
		require.NoError(t, os.Symlink(filepath.Join("..data", name), filepath.Join(directory, name)))
	}
	return directory
}

func getPodHost(id int) string { return fmt.Sprintf("log-%d.log-nodes.data.svc.cluster.local", id) }

func TestChartServesBothListenersThroughAHungNodeAndARollingUpdate(t *testing.T) {
	const nodeCount, recordCount = 4, 60
	n := newNetwork(t, `([\w.-]+\.(cluster\.local|example\.com))`)
	manifests := renderChart(t, "--set=nodeCount=4,tls.nodeSecret=nodes,tls.adminSecret=admin,settings.memory-limit=256MiB,external.host="+externalHost)
	hosts := []string{internalHost, externalHost}
	for id := range nodeCount {
		hosts = append(hosts, getPodHost(id))
	}
	certificates := filepath.Join(t.TempDir(), "certs")
	n.runContainer(container{command: []string{"pacelog", "cert", "create", certificates, "0=" + strings.Join(hosts, ",")}})
	adminDirectory := mountSecret(t, filepath.Join(certificates, "admin"))
	authority, err := os.ReadFile(filepath.Join(certificates, "ca.crt"))
	require.NoError(t, err)
	tlsConfig := &tls.Config{RootCAs: x509.NewCertPool()}
	require.True(t, tlsConfig.RootCAs.AppendCertsFromPEM(authority))

	// The proxies start first, because nothing orders the pods.
	for name, host := range map[string]string{"log-kafka": internalHost, "log-external": externalHost} {
		pod, volumes := manifests["Deployment/"+name].Spec.Template.Spec, map[string]string{"config": t.TempDir()}
		n.runContainer(pod.InitContainers[0].buildContainer(host, nil, volumes))
		n.startContainer(pod.Containers[0].buildContainer(host, nil, volumes))
		pod.Containers[0].waitForProbes(t, n.getAddress(host), nil)
		require.Len(t, manifests["Service/"+name].Spec.Ports, nodeCount)
	}
	nodeSpec := &manifests["StatefulSet/log"].Spec.Template.Spec.Containers[0]
	var nodes []container
	var processes []*exec.Cmd
	for id := range manifests["StatefulSet/log"].Spec.Replicas {
		volumes := map[string]string{"data": t.TempDir(), "config": t.TempDir(), "tls": mountSecret(t, filepath.Join(certificates, "node-0"))}
		require.NoError(t, os.Mkdir(filepath.Join(volumes["data"], "lost+found"), 0o700))
		labels := map[string]string{"apps.kubernetes.io/pod-index": strconv.Itoa(id), "topology.kubernetes.io/zone": fmt.Sprint("zone-", id%3)}
		node := nodeSpec.buildContainer(getPodHost(id), labels, volumes)
		config := n.translate(node, manifests["ConfigMap/log"].Data["pacelog.yaml"])
		require.NoError(t, os.WriteFile(filepath.Join(volumes["config"], "pacelog.yaml"), []byte(config), 0o644))
		nodes, processes = append(nodes, node), append(processes, n.startContainer(node))
	}
	n.runContainer(manifests["Job/log-init"].Spec.Template.Spec.Containers[0].buildContainer("init", nil, map[string]string{"admin": adminDirectory}))
	waitForNodes := func() {
		for id := range nodeCount {
			nodeSpec.waitForProbes(t, n.getAddress(getPodHost(id)), tlsConfig)
		}
	}
	waitForNodes()

	runAdminCommand := func(arguments ...string) string {
		return n.runContainer(container{
			command:     append([]string{"pacelog"}, arguments...),
			environment: map[string]string{"PACELOG_SERVER": getPodHost(0) + ":9480", "PACELOG_TLS_DIR": adminDirectory},
		})
	}
	require.Regexp(t, `(?m)^3 +zone-0 `, runAdminCommand("node", "list"))
	runAdminCommand("topic", "create", "events", "--policy=delete", "--groups=12")
	var user struct{ Password string }
	require.NoError(t, yaml.Unmarshal([]byte(runAdminCommand("user", "create", "application", "--json")), &user))
	runAdminCommand("acl", "add", "application", "admin", "")
	dial, login := (&tls.Dialer{Config: tlsConfig}).DialContext, kgo.SASL(scram.Auth{User: "application", Pass: user.Password}.AsSha256Mechanism())
	var clients []*kgo.Client
	for name, host := range map[string]string{"log-kafka": internalHost, "log-external": externalHost} {
		basePort := manifests["Service/"+name].Spec.Ports[0].Port
		client := newProxyClient(t, n.getAddress(host), basePort, dial, login, kgo.ConsumerGroup(name))
		requireProxyAddresses(t, client, n.getAddress(host), int32(basePort), nodeCount)
		defer client.Close() // before the cleanup kills the nodes, so that it can leave its consumer group
		clients = append(clients, client)
	}
	producedCount := 0
	produceOnBothListeners := func() {
		for _, client := range clients {
			produceRecords(t, client, recordCount)
			producedCount += recordCount
		}
	}
	produceOnBothListeners()

	require.NoError(t, processes[1].Process.Signal(syscall.SIGSTOP))
	startTime := time.Now()
	produceOnBothListeners()
	t.Logf("appends to all groups took %s after a node hung", time.Since(startTime))
	require.Less(t, time.Since(startTime), 9*time.Second, "without the proxy, franz-go waits 10 s or more for the hung node")
	require.NoError(t, processes[1].Process.Signal(syscall.SIGCONT))

	for id := nodeCount - 1; id >= 0; id-- {
		waitForNodes()
		require.NoError(t, processes[id].Process.Signal(syscall.SIGTERM))
		produceOnBothListeners()
		require.NoError(t, processes[id].Wait())
		processes[id] = n.startContainer(nodes[id])
	}
	waitForNodes()
	for _, client := range clients {
		requireRecordCount(t, client, producedCount)
	}
}

func TestChartGrowsAfterItHasShrunk(t *testing.T) {
	n := newNetwork(t, `([\w.-]+\.cluster\.local)`)
	processes, dataDirectories := map[int]*exec.Cmd{}, map[int]string{}
	stopPod := func(id int) {
		require.NoError(t, processes[id].Process.Signal(syscall.SIGTERM))
		require.NoError(t, processes[id].Wait())
	}
	// upgradeRelease starts the new pods, and replaces the others one at a time.
	upgradeRelease := func(values string) {
		manifests := renderChart(t, "--set=insecure=true,settings.memory-limit=256MiB,"+values)
		set, isInstall := &manifests["StatefulSet/log"].Spec, len(processes) == 0
		nodeSpec := &set.Template.Spec.Containers[0]
		for id := set.Ordinals.Start + set.Replicas - 1; id >= set.Ordinals.Start; id-- {
			if processes[id] != nil {
				stopPod(id)
			} else {
				dataDirectories[id] = t.TempDir()
			}
			volumes := map[string]string{"data": dataDirectories[id], "config": t.TempDir()}
			node := nodeSpec.buildContainer(getPodHost(id), map[string]string{"apps.kubernetes.io/pod-index": strconv.Itoa(id)}, volumes)
			config := n.translate(node, manifests["ConfigMap/log"].Data["pacelog.yaml"])
			require.NoError(t, os.WriteFile(filepath.Join(volumes["config"], "pacelog.yaml"), []byte(config), 0o644))
			if processes[id] = n.startContainer(node); !isInstall {
				nodeSpec.waitForProbes(t, n.getAddress(getPodHost(id)), nil)
			}
			require.Equal(t, 19000+id, manifests["Service/log-kafka"].Spec.Ports[id-set.Ordinals.Start].Port)
		}
		if isInstall {
			n.runContainer(manifests["Job/log-init"].Spec.Template.Spec.Containers[0].buildContainer("init", nil, nil))
		}
	}
	runAdminCommand := func(arguments ...string) string {
		return n.runContainer(container{command: append([]string{"pacelog", "--server=" + getPodHost(1) + ":9480"}, arguments...)})
	}
	upgradeRelease("nodeCount=4")
	runAdminCommand("cluster", "status", "--wait=1m")
	runAdminCommand("node", "decommission", "0", "--force")
	stopPod(0)
	upgradeRelease("firstNodeId=1,nodeCount=3")
	upgradeRelease("firstNodeId=1,nodeCount=4")
	runAdminCommand("cluster", "status", "--wait=1m")
	require.Regexp(t, `(?m)^4 +up\b`, runAdminCommand("node", "list"))
}

func TestChartPassesLintAndHasTheVersionOfTheRelease(t *testing.T) {
	result := runHelm(t, "lint", "--strict", chartDirectory, "--set=insecure=true,external.host="+externalHost)
	require.Zero(t, result.ExitCode, result.Stdout)
	require.Contains(t, string(readRepositoryFile(t, "deploy/helm/pacelog/Chart.yaml")), "\nappVersion: "+version.Release+"\n")
}

func TestChartInitializesOnlyAtAnInstallationWithoutAClusterID(t *testing.T) {
	installed, pinned := renderChart(t, "--set=insecure=true"), renderChart(t, "--set=insecure=true", "--set-string=clusterId=0000000000001234")
	require.Contains(t, installed, "Job/log-init")
	require.NotContains(t, pinned, "Job/log-init")
	require.NotContains(t, renderChart(t, "--set=insecure=true", "--is-upgrade"), "Job/log-init")
	require.Contains(t, pinned["ConfigMap/log"].Data["pacelog.yaml"], `cluster-id: "0000000000001234"`)
	require.Equal(t, installed["StatefulSet/log"].Spec, pinned["StatefulSet/log"].Spec, "the cluster ID must restart no node")
}

func TestChartRestartsNoNodeWhenItGrows(t *testing.T) {
	small, large := renderChart(t, "--set=insecure=true"), renderChart(t, "--set=insecure=true,nodeCount=60")
	require.Equal(t, small["StatefulSet/log"].Spec.Template, large["StatefulSet/log"].Spec.Template)
}

// A RollingUpdate of parallel pods does not wait for the pods with lower ordinals.
func TestChartLeavesTheRestartOfNodesToTheOperator(t *testing.T) {
	require.Equal(t, "OnDelete", renderChart(t, "--set=insecure=true")["StatefulSet/log"].Spec.UpdateStrategy.Type)
}

func TestChartNamesEachMistakeInItsValues(t *testing.T) {
	for values, expected := range map[string]string{
		"nodeCount=3":                        "set tls.nodeSecret and tls.adminSecret, or insecure=true",
		"tls.nodeSecret=nodes":               "set tls.nodeSecret and tls.adminSecret",
		"insecure=true,tls.nodeSecret=nodes": "exclude each other",
		"insecure=true,replicas=5":           "replicas",
		"insecure=true,nodeCount=0":          "nodeCount",
	} {
		require.Contains(t, runHelm(t, "template", "log", chartDirectory, "--set="+values).Stderr, expected)
	}
}
