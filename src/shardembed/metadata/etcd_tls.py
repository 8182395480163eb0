"""The TLS files of an etcd client, which a certificate manager may replace at any time."""

import contextlib
import ssl
from pathlib import Path
from typing import Any, NamedTuple

from shardembed.errors import InvalidJobError


class EtcdTls(NamedTuple):
    # None selects the certificate authorities of the operating system.
    ca_file: str | None = None
    certificate_file: str | None = None
    key_file: str | None = None


class ReloadingContext(ssl.SSLContext):
    """Each new connection uses the latest version of the files that was valid as a whole."""

    tls: EtcdTls
    loaded: tuple[list[bytes], ssl.SSLContext] | None = None

    def load_changed_files(self) -> None:
        contents = [Path(path).read_bytes() for path in self.tls if path]
        if self.loaded is None or contents != self.loaded[0]:
            context = ssl.create_default_context(cafile=self.tls.ca_file)
            if self.tls.certificate_file:
                context.load_cert_chain(self.tls.certificate_file, self.tls.key_file)
            self.loaded = contents, context

    def wrap_socket(self, *arguments: Any, **options: Any) -> ssl.SSLSocket:
        with contextlib.suppress(OSError):  # The certificate and its key are replaced separately.
            self.load_changed_files()
        assert self.loaded
        return self.loaded[1].wrap_socket(*arguments, **options)


def create_tls_context(tls: EtcdTls) -> ssl.SSLContext:
    context = ReloadingContext(ssl.PROTOCOL_TLS_CLIENT)
    context.tls = tls
    try:
        context.load_changed_files()
    except OSError as error:
        raise InvalidJobError(f"cannot load the etcd TLS files of {tls}: {error}") from error
    return context
