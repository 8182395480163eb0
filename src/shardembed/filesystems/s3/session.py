"""The settings and credentials of boto3."""

import contextlib
import os
from typing import Any

import boto3
import botocore.exceptions
import botocore.session

# The sources of credentials that boto3 reads only once.
FILE_METHODS = ("shared-credentials-file", "config-file")
ROLE_METHOD = "assume-role"
# An expired token has the status 400. The reply to a HEAD request has no error code.
DENIAL_HTTP_STATUSES = (400, 401, 403)
SIGNING_KEYS_NAME = "shardembed_signing_keys"


def remove_empty_variables() -> dict[str, Any]:
    """Return boto3's settings without empty environment variables, as `${NAME}` creates them."""
    settings = {}
    for setting, (key, names, *rest) in botocore.session.Session.SESSION_VARIABLES.items():
        names = [names] if isinstance(names, str) else names or []
        if "" in map(os.environ.get, names):
            settings[setting] = (key, list(filter(os.environ.get, names)) or None, *rest)
    return settings


def create_session() -> boto3.Session:
    """An unknown profile or an invalid file raises BotoCoreError, and selects no other store."""
    return boto3.Session(botocore_session=botocore.session.Session(remove_empty_variables()))


def register_source_key_reload(credentials: Any) -> None:
    """Repeat a denied renewal of a role's `credentials` with the current `source_profile` keys."""
    fetch_keys = credentials._refresh_using

    def renew_role() -> Any:
        nonlocal fetch_keys
        try:
            return fetch_keys()
        except botocore.exceptions.ClientError as error:
            if error.response["ResponseMetadata"]["HTTPStatusCode"] not in DENIAL_HTTP_STATUSES:
                raise
            reloaded = None
            with contextlib.suppress(botocore.exceptions.BotoCoreError):  # A file is being written.
                resolver = create_session()._session.get_component("credential_provider")
                reloaded = resolver.get_provider(ROLE_METHOD).load()
            if reloaded is None:
                raise
        keys = reloaded._refresh_using()
        fetch_keys = reloaded._refresh_using
        return keys

    credentials._refresh_using = renew_role


def register_key_reload(session: boto3.Session, client: Any) -> Any:
    """Make `client` repeat a denied request if its credentials file now has other keys.

    Keys that work are kept, since `aws configure set` writes the parts of new ones separately.
    """
    credentials = session.get_credentials()
    if credentials and credentials.method == ROLE_METHOD:
        register_source_key_reload(credentials)
    if credentials is None or credentials.method not in FILE_METHODS:
        return client
    provider = session._session.get_component("credential_provider").get_provider(
        credentials.method
    )

    def record_keys(request: Any, **_: object) -> None:
        request.context[SIGNING_KEYS_NAME] = credentials.get_frozen_credentials()

    def get_retry_delay(response: Any, request_dict: dict[str, Any], **_: object) -> int | None:
        if response is None or response[0].status_code not in DENIAL_HTTP_STATUSES:
            return None
        with contextlib.suppress(botocore.exceptions.BotoCoreError):  # The file is being written.
            vars(credentials).update(vars(provider.load() or credentials))
        keys = credentials.get_frozen_credentials()
        return None if request_dict["context"].get(SIGNING_KEYS_NAME, keys) == keys else 0

    client.meta.events.register("before-sign.s3", record_keys)
    client.meta.events.register_first("needs-retry.s3", get_retry_delay)
    return client
