package server

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"path"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"
	"google.golang.org/protobuf/proto"

	pb "github.com/driftproof/driftproof/api/driftproof/v1"
	"github.com/driftproof/driftproof/internal/diagnosis"
	"github.com/driftproof/driftproof/internal/security/auth"
	"github.com/driftproof/driftproof/internal/wire"
)

// isAdminAction is false if r is nil.
func (r *route) isAdminAction() bool {
	return r != nil && r.access == auth.AccessAdmin && strings.HasPrefix(r.pattern, "/v1/") && (r.method != http.MethodGet || r.pattern == profilePath)
}

// logAdminAction ignores the other routes, and a caller without a valid credential.
func (h *httpHandler) logAdminAction(request *http.Request, route *route, body []byte, err error) {
	if !route.isAdminAction() {
		return
	}
	if principal := auth.GetPrincipal(request.Context()); principal != nil || h.config.Authenticator == nil {
		h.config.AdminLog.Record(diagnosis.AdminAction{
			Interface: diagnosis.InterfaceHTTP, Caller: principal.Describe(), Address: request.RemoteAddr, Name: route.getName(), Code: wire.CodeOf(err),
			FormatParameters: func() string { return formatHTTPParameters(request.URL, route, body, wire.CodeOf(err)) },
		})
	}
}

// formatHTTPParameters quotes only what route takes, because a parameter or a field that it refuses may be a misplaced secret.
func formatHTTPParameters(target *url.URL, route *route, body []byte, code wire.Code) string {
	text, query, taken := diagnosis.RedactValue(target.EscapedPath()), target.Query(), url.Values{}
	for _, name := range route.parameters {
		if query.Has(name) {
			taken.Set(name, diagnosis.RedactValue(query.Get(name)))
		}
	}
	if len(taken) > 0 {
		text += "?" + taken.Encode()
	}
	switch {
	case len(body) == 0:
		return text
	case code == wire.Code_CODE_INVALID_ARGUMENT || code == wire.Code_CODE_TOO_LARGE:
		return fmt.Sprintf("%s (%d bytes)", text, len(body))
	}
	return text + " " + diagnosis.FormatDocument(body)
}

func isAdminMethod(service, method string) bool {
	return service == pb.Driftproof_ServiceDesc.ServiceName && findMethodAccess("/"+service+"/"+method) == auth.AccessAdmin &&
		!strings.HasPrefix(method, "Get") && !strings.HasPrefix(method, "List")
}

// logAdminCall precedes the authorization, so that it also sees a denial.
func (c *Config) logAdminCall(ctx context.Context, request any, info *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (response any, err error) {
	var principal *auth.Principal
	if c.Authenticator != nil {
		if principal, err = AuthorizeStream(ctx, c.Authenticator, auth.AccessAuthenticated); err != nil {
			return nil, err
		}
	}
	response, err = handle(ctx, request)
	caller, _ := peer.FromContext(ctx)
	c.AdminLog.Record(diagnosis.AdminAction{
		Interface: diagnosis.InterfaceGRPC, Caller: principal.Describe(), Address: fmt.Sprint(caller.Addr), Name: path.Base(info.FullMethod), Code: findGRPCCode(err),
		FormatParameters: func() string { return diagnosis.FormatMessage(request.(proto.Message)) },
	})
	return response, err
}
