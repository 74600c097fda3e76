# The admin log kept a secret, and could lose an action's parameters

**Found by** an independent model, on real processes.

**Symptom.** A refused `PUT /v1/backup` with `secret_access_key` in its body left that secret in the log. With 1,100 spaces before its body, the creation of an `admin` token was logged without the role.

**Cause.** The log quoted the raw request, searched that text for URLs with two patterns, and cut it at 1,024 characters.

**Fix.** The log has only the query parameters that the route takes, and only the length of an invalid body. Each string of the other requests is redacted and shortened by itself, on all three interfaces.

**Tests.** `TestAdminLogQuotesOnlyAcceptedParameters`, `TestParametersHaveNoCredentialsOrKeys`.

**Cost.** The line of an invalid HTTP request no longer shows its body.
