"""Usage: python3 driftproof_test.py HTTP_ADDRESS. The node is unsecured, and has the tenant acme."""

import http.client
import http.server
import sys
import threading
import unittest

from driftproof import DriftproofError, Session

NODE_ADDRESS = sys.argv.pop()


class FaultyProxy(http.server.BaseHTTPRequestHandler):
    """Forwards each request to the node, and then calls the next of server.faults in place of responding."""

    def forward_request(self):
        self.server.last_headers = self.headers
        connection = http.client.HTTPConnection(NODE_ADDRESS)
        connection.request(self.command, self.path, self.rfile.read(int(self.headers.get("Content-Length", 0))), self.headers)
        response = connection.getresponse()
        content = response.read()
        connection.close()
        if self.server.faults:
            self.server.faults.pop(0)(self)
        else:
            self.write_response(response.status, content, response.getheaders())

    def write_response(self, status, content, headers=()):
        self.send_response_only(status)
        for name, value in headers:
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(content)

    do_GET = do_PUT = do_DELETE = forward_request


class SessionTest(unittest.TestCase):
    def setUp(self):
        self.proxy = http.server.HTTPServer(("127.0.0.1", 0), FaultyProxy)
        self.proxy.faults = []
        threading.Thread(target=self.proxy.serve_forever).start()
        self.addCleanup(self.proxy.server_close)
        self.addCleanup(self.proxy.shutdown)
        self.proxy_url = f"http://127.0.0.1:{self.proxy.server_port}"
        self.session = Session([self.proxy_url], "acme")

    def test_retry_does_not_overwrite_a_later_write(self):
        other = Session([f"http://{NODE_ADDRESS}"], "acme")
        self.proxy.faults = [lambda _: other.put("a", b"later"), lambda proxy: proxy.write_response(502, b"Bad Gateway")]
        written_at = self.session.put("a", b"first")
        self.assertEqual(self.session.get("a")[0], b"later")
        self.assertEqual(self.session.get("a", at=written_at), (b"first", written_at))

    def test_conditional_write_is_retried_on_another_node(self):
        session = Session([self.proxy_url, f"http://{NODE_ADDRESS}"], "acme")
        self.proxy.faults = [lambda _: None] * 1000
        written_at = session.put(b"\xff/../?", b"v", if_absent=True)
        self.assertEqual(session.get(b"\xff/../?"), (b"v", written_at))

    def test_refusal_after_a_lost_response_is_an_unknown_outcome(self):
        self.proxy.faults = [lambda _: None, lambda proxy: proxy.write_response(507, b'{"code": "disk_full"}')]
        with self.assertRaises(DriftproofError) as raised:
            self.session.put("b", b"v")
        self.assertEqual(raised.exception.code, "outcome_unknown")

    def test_each_request_carries_the_highest_timestamp(self):
        deleted_at = self.session.delete("c")
        self.assertEqual(self.session.get("c"), (None, None))
        self.assertEqual(self.proxy.last_headers["Driftproof-After"], str(deleted_at))
        read_at = self.session.timestamp
        self.assertGreater(read_at, deleted_at)
        self.session.get("c", at=deleted_at)
        self.session.put("c", b"v")
        self.assertEqual(self.proxy.last_headers["Driftproof-After"], str(read_at))

    def test_failed_condition_raises_the_timestamp(self):
        written_at = Session([f"http://{NODE_ADDRESS}"], "acme").put("d", b"v")
        with self.assertRaises(DriftproofError):
            self.session.put("d", b"v", if_absent=True)
        self.assertGreater(self.session.timestamp, written_at)

    def test_results_for_an_absent_key_and_text_are_refused(self):
        written_at = self.session.put("e", b"v")
        value, version = self.session.get("absent")
        self.assertRaises(TypeError, self.session.put, "e", value)
        self.assertRaises(TypeError, self.session.put, "e", "Zürich")
        self.assertRaises(TypeError, self.session.put, "e", b"new", if_match=version)
        self.assertRaises(TypeError, self.session.delete, "e", if_match=version)
        self.assertEqual(self.session.get("e"), (b"v", written_at))


unittest.main()
