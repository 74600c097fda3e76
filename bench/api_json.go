package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"strconv"
	"strings"

	"github.com/driftproof/driftproof/client"
	"github.com/driftproof/driftproof/internal/security/clientauth"
	"github.com/driftproof/driftproof/internal/server/apijson"
)

// jsonCall is one call in both of its forms. No name or key in it needs escaping.
type jsonCall struct {
	// request is an HTTP method and a path below /v1.
	request, ifMatch string
	// command is the CLI's arguments, or empty if it has no such command.
	command string
	// body is the request's body and the command's standard input.
	body []byte
}

// jsonAPI sends a call over HTTP or through the CLI, which return the same documents.
type jsonAPI func(context.Context, jsonCall) ([]byte, error)

func newHTTPAPI(address string, connectionCount int, credentials clientauth.Credentials) jsonAPI {
	httpClient := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: connectionCount, TLSClientConfig: credentials.TLS}}
	return func(ctx context.Context, call jsonCall) ([]byte, error) {
		method, path, _ := strings.Cut(call.request, " ")
		request, err := http.NewRequestWithContext(ctx, method, credentials.FormatURL(address, "/v1"+path), bytes.NewReader(call.body))
		if err != nil {
			return nil, err
		}
		if credentials.Token != "" {
			request.Header.Set("Authorization", "Bearer "+credentials.Token)
		}
		if call.ifMatch != "" {
			request.Header.Set("If-Match", strconv.Quote(call.ifMatch))
		}
		response, err := httpClient.Do(request)
		if err != nil {
			return nil, err
		}
		defer response.Body.Close()
		body := bytes.NewBuffer(make([]byte, 0, response.ContentLength+bytes.MinRead))
		if _, err = io.Copy(body, response.Body); err == nil && response.StatusCode >= http.StatusBadRequest {
			err = fmt.Errorf("%.100s returned %s: %s", call.request, response.Status, body)
		}
		return body.Bytes(), err
	}
}

func newCLIAPI(binary, endpoint string, source clientauth.CredentialSource) jsonAPI {
	flags := []string{"--endpoints", endpoint}
	if source.CAFile != "" {
		flags = append(flags, "--ca-file", source.CAFile, "--token-file", source.TokenFile)
	}
	return func(ctx context.Context, call jsonCall) ([]byte, error) {
		if call.command == "" {
			return nil, errors.ErrUnsupported
		}
		command := exec.CommandContext(ctx, binary, append(strings.Fields(call.command), flags...)...)
		command.Stdin = bytes.NewReader(call.body)
		output, err := command.Output()
		if failure, hasExited := errors.AsType[*exec.ExitError](err); hasExited {
			err = fmt.Errorf("%.100s: %w: %s", call.command, err, failure.Stderr)
		}
		return output, err
	}
}

func fetchDocument[T any](ctx context.Context, send jsonAPI, call jsonCall) (document T, err error) {
	if call.command != "" {
		call.command += " -o json"
	}
	body, err := send(ctx, call)
	if err == nil {
		err = json.Unmarshal(body, &document)
	}
	return document, err
}

// newTenantCall returns a call on tenant. path is below that of the tenant.
func newTenantCall(tenant, method, path, command string) jsonCall {
	return jsonCall{request: method + " /tenants/" + tenant + path, command: command + " -t " + tenant}
}

func (a jsonAPI) createTenant(ctx context.Context, name string) (client.TenantID, error) {
	tenant, err := fetchDocument[apijson.Tenant](ctx, a, jsonCall{request: "POST /tenants", command: "tenant create " + name, body: fmt.Appendf(nil, `{"name":%q}`, name)})
	return tenant.ID, err
}

func (a jsonAPI) deleteTenant(ctx context.Context, name string, id client.TenantID) error {
	_, err := a(ctx, jsonCall{request: fmt.Sprintf("DELETE /tenants/%s?id=%d", name, id), command: fmt.Sprintf("tenant delete %s --id %d", name, id)})
	return err
}

func (a jsonAPI) countTenants(ctx context.Context) (int, error) {
	list, err := fetchDocument[apijson.TenantList](ctx, a, jsonCall{request: "GET /tenants", command: "tenant list"})
	return len(list.Tenants), err
}

func (a jsonAPI) put(ctx context.Context, tenant, key string, value []byte, ifMatch client.Timestamp) (client.Timestamp, error) {
	call := newTenantCall(tenant, "PUT", "/keys/"+key, "put "+key)
	if call.body = value; ifMatch != 0 {
		call.ifMatch, call.command = ifMatch.String(), call.command+" --if-match "+ifMatch.String()
	}
	write, err := fetchDocument[apijson.Write](ctx, a, call)
	return write.Timestamp, err
}

func (a jsonAPI) delete(ctx context.Context, tenant, key string) (client.Timestamp, error) {
	write, err := fetchDocument[apijson.Write](ctx, a, newTenantCall(tenant, "DELETE", "/keys/"+key, "delete "+key))
	return write.Timestamp, err
}

func (a jsonAPI) get(ctx context.Context, tenant, key string, at client.Timestamp) ([]byte, error) {
	if at == 0 {
		return a(ctx, newTenantCall(tenant, "GET", "/keys/"+key, "get "+key))
	}
	return a(ctx, newTenantCall(tenant, "GET", "/keys/"+key+"?at="+at.String(), "get "+key+" --at "+at.String()))
}

// sendBatch posts elements as the field name of a document.
func (a jsonAPI) sendBatch(ctx context.Context, path, name string, elements any) ([]apijson.Item, error) {
	body, err := json.Marshal(map[string]any{name: elements})
	if err != nil {
		return nil, err
	}
	batch, err := fetchDocument[struct{ Results []apijson.Item }](ctx, a, jsonCall{request: "POST /tenants/" + path, body: body})
	return batch.Results, err
}

func (a jsonAPI) writeBatch(ctx context.Context, tenant string, items []apijson.Item) ([]apijson.Item, error) {
	return a.sendBatch(ctx, tenant+"/write-batch", "writes",
		convertAll(items, func(item apijson.Item) map[string][]byte {
			return map[string][]byte{"key": item.Key, "value": item.Value}
		}))
}

func (a jsonAPI) multiGet(ctx context.Context, tenant string, keys [][]byte) ([]apijson.Item, error) {
	return a.sendBatch(ctx, tenant+"/multi-get", "keys", keys)
}

func (a jsonAPI) scan(ctx context.Context, tenant, start string, limit int) ([]apijson.Item, error) {
	page, err := fetchDocument[apijson.Page[apijson.Item]](ctx, a,
		newTenantCall(tenant, "GET", fmt.Sprintf("/keys?start=%s&limit=%d", start, limit), fmt.Sprintf("scan --start %s --limit %d", start, limit)))
	return page.Items, err
}

func (a jsonAPI) readHistory(ctx context.Context, tenant, key string) ([]apijson.Item, error) {
	page, err := fetchDocument[apijson.Page[apijson.Item]](ctx, a, newTenantCall(tenant, "GET", "/history/"+key+"?limit=1", "history --limit 1 "+key))
	return page.Items, err
}

func (a jsonAPI) createSnapshot(ctx context.Context, tenant string) (apijson.Snapshot, error) {
	call := newTenantCall(tenant, "POST", "/snapshots", "snapshot create --ttl "+snapshotTTL.String())
	call.body = fmt.Appendf(nil, `{"ttl":%q}`, snapshotTTL)
	return fetchDocument[apijson.Snapshot](ctx, a, call)
}

func (a jsonAPI) deleteSnapshot(ctx context.Context, tenant string, id uint64) error {
	_, err := a(ctx, newTenantCall(tenant, "DELETE", fmt.Sprint("/snapshots/", id), fmt.Sprint("snapshot delete ", id)))
	return err
}

func (a jsonAPI) getWatermark(ctx context.Context, tenant string) (apijson.Watermark, error) {
	return fetchDocument[apijson.Watermark](ctx, a, jsonCall{request: "GET /tenants/" + tenant + "/watermark"})
}

func (a jsonAPI) listReplicas(ctx context.Context, tenant, key string) ([]string, error) {
	location, err := fetchDocument[apijson.Location](ctx, a, jsonCall{request: "GET /tenants/" + tenant + "/locate/" + key})
	return location.Replicas, err
}

func (a jsonAPI) countNodes(ctx context.Context) (int, error) {
	status, err := fetchDocument[apijson.Status](ctx, a, jsonCall{request: "GET /status", command: "cluster status"})
	return len(status.Nodes), err
}
