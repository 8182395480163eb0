"""The part of MLflow's REST API that stores one run, on loopback."""

import contextlib
import http.server
import json
import threading
import time

RUN_INFO = {"run_id": "1" * 32, "experiment_id": "1", "run_name": "run"}


class TrackingHandler(http.server.BaseHTTPRequestHandler):
    def answer_request(self):
        request = json.loads(self.rfile.read(int(self.headers.get("Content-Length", 0))) or "{}")
        self.server.authorizations.add(self.headers.get("Authorization"))
        if request.get("key") == "shardembed.exit_status":
            time.sleep(self.server.outcome_latency_seconds)
        self.server.run_status = request.get("status", self.server.run_status)
        response = {
            "experiment": {"experiment_id": "1", "name": "clicks"},
            "run": {"info": RUN_INFO},
            "run_info": RUN_INFO,
        }
        content = json.dumps(response).encode()
        self.send_response(200)
        self.send_header("Content-Length", str(len(content)))
        self.end_headers()
        self.wfile.write(content)

    do_GET = do_POST = answer_request

    def log_message(self, *arguments):
        pass


@contextlib.contextmanager
def serve_tracking(outcome_latency_seconds=0):
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), TrackingHandler) as server:
        server.outcome_latency_seconds = outcome_latency_seconds
        server.authorizations, server.run_status = set(), None
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield server
        finally:
            server.shutdown()
