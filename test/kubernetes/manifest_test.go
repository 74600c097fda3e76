// Package kubernetes checks deploy/kubernetes.yml without a cluster. It is a module of its own, so that the store does not depend on Kubernetes.
package kubernetes

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	apps "k8s.io/api/apps/v1"
	core "k8s.io/api/core/v1"
	policy "k8s.io/api/policy/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/serializer"
)

func readManifest(t *testing.T) string {
	t.Helper()
	content, err := os.ReadFile("../../deploy/kubernetes.yml")
	require.NoError(t, err)
	return string(content)
}

func decodeManifest(manifest string) (objects []runtime.Object, err error) {
	scheme := runtime.NewScheme()
	if err := (&runtime.SchemeBuilder{apps.AddToScheme, core.AddToScheme, policy.AddToScheme}).AddToScheme(scheme); err != nil {
		return nil, err
	}
	decoder := serializer.NewCodecFactory(scheme, serializer.EnableStrict).UniversalDeserializer()
	for document := range strings.SplitSeq(manifest, "\n---\n") {
		object, err := runtime.Decode(decoder, []byte(document))
		if err != nil {
			return nil, err
		}
		objects = append(objects, object)
	}
	return objects, nil
}

func TestDecoderRefusesSchemaViolations(t *testing.T) {
	for original, replacement := range map[string]string{
		"mountPath": "mountpath", "replicas: 3": "replicas: three", "apps/v1": "apps/v2", "  serviceName:": "  replicas: 1\n  serviceName:",
	} {
		_, err := decodeManifest(strings.Replace(readManifest(t), original, replacement, 1))
		require.Error(t, err, replacement)
	}
}

func TestManifestMatchesSchemaAndResolvesReferences(t *testing.T) {
	objects, err := decodeManifest(readManifest(t))
	require.NoError(t, err)
	require.Len(t, objects, 4)
	service, budget, set := objects[0].(*core.Service), objects[1].(*policy.PodDisruptionBudget), objects[2].(*apps.StatefulSet)
	pod, container := set.Spec.Template, set.Spec.Template.Spec.Containers[0]
	require.Equal(t, service.Name, set.Spec.ServiceName)
	clientService := objects[3].(*core.Service)
	require.False(t, clientService.Spec.PublishNotReadyAddresses)
	for _, selector := range []map[string]string{service.Spec.Selector, clientService.Spec.Selector, budget.Spec.Selector.MatchLabels, set.Spec.Selector.MatchLabels} {
		require.Equal(t, pod.Labels, selector)
	}

	referencePattern, defined := regexp.MustCompile(`\$\(\w+\)`), []string{}
	for _, variable := range container.Env {
		require.Subset(t, defined, referencePattern.FindAllString(variable.Value, -1))
		defined = append(defined, "$("+variable.Name+")")
	}
	require.Subset(t, defined, referencePattern.FindAllString(strings.Join(container.Args, " "), -1))

	volumes, mounted := map[string]core.Volume{set.Spec.VolumeClaimTemplates[0].Name: {}}, map[string]core.Volume{}
	for _, volume := range pod.Spec.Volumes {
		volumes[volume.Name] = volume
	}
	for _, mount := range container.VolumeMounts {
		require.Contains(t, volumes, mount.Name)
		mounted[mount.MountPath] = volumes[mount.Name]
	}
	require.NotNil(t, mounted["/dev/shm"].EmptyDir)
	require.Equal(t, core.StorageMediumMemory, mounted["/dev/shm"].EmptyDir.Medium)
}
