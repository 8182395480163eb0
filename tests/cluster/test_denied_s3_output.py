"""One host can read an S3 output, but its writes are denied."""

from shardembed.export_format.inspection import describe_export, verify_export
from tests.cluster.test_host_exclusions import SHORT_TIMEOUT, wait_for_exclusion
from tests.support import s3, s3_outage


def get_write_denial(content):
    if not content.startswith((b"PUT /", b"POST /")):
        return None
    body = b"<Error><Code>AccessDenied</Code><Message>Access Denied</Message></Error>"
    header = b"HTTP/1.1 403 Forbidden\r\nConnection: close\r\nContent-Length: %d\r\n\r\n"
    return header % len(body) + body


def test_host_that_cannot_write_an_s3_output_is_left_out(harness, etcd, monkeypatch):
    def get_outage_response(handler, content):
        return get_write_denial(content) if handler.server.outage.is_set() else None

    monkeypatch.setattr(s3_outage.ProxyHandler, "get_outage_response", get_outage_response)
    harness.write_job(8, commit={"url": str(harness.directory / "commits")})
    harness.add_step_barrier(4)
    with s3.start_s3(harness.directory / "s3") as bucket_url:
        options = (*SHORT_TIMEOUT, "--output", url := f"{bucket_url}/model")
        agents = [harness.start_agent(name, etcd, 3, *options) for name in "ab"]
        harness.wait_for_event("coordinator_elected")
        with s3_outage.start_outage_proxy() as denial:
            harness.start_agent("c", etcd, 3, *options)
            harness.wait_for_fault("barrier")
            denial.set()
            harness.faults.release("barrier")
            wait_for_exclusion(harness, "c", "--output")
            digests = {agent.get_summary()["model_digest"] for agent in agents}
        verify_export(url)
        digests.add(describe_export(url)["model_digest"])
    assert digests == {harness.reference[0]["model_digest"]}
