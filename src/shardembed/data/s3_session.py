"""The settings and credentials of boto3. Reads treat them as tolerantly as Arrow's client."""

import logging
import os
from typing import Any

import boto3
import botocore.exceptions
import botocore.session

# In the form of `Session.SESSION_VARIABLES`: key in the file, variables, default, conversion.
NO_FILE = (None, None, os.devnull, None)
WITHOUT_CONFIG_FILE = {"config_file": NO_FILE}
WITHOUT_PROFILES = {"config_file": NO_FILE, "credentials_file": NO_FILE, "profile": (None,) * 4}


def remove_empty_variables() -> dict[str, Any]:
    """Return boto3's settings without empty environment variables, as `${NAME}` creates them."""
    settings = {}
    for setting, (key, names, *rest) in botocore.session.Session.SESSION_VARIABLES.items():
        names = [names] if isinstance(names, str) else names or []
        if "" in map(os.environ.get, names):
            settings[setting] = (key, list(filter(os.environ.get, names)) or None, *rest)
    return settings


def create_session() -> boto3.Session:
    """An unknown profile or an invalid file raises BotoCoreError, so no other identity writes."""
    return boto3.Session(botocore_session=botocore.session.Session(remove_empty_variables()))


def create_reading_session() -> boto3.Session:
    """An unknown profile or an invalid file leaves the other sources of credentials in effect."""
    for overrides in ({}, WITHOUT_CONFIG_FILE, WITHOUT_PROFILES):
        session = botocore.session.Session(remove_empty_variables() | overrides)
        try:
            session.get_scoped_config()
            break
        except (botocore.exceptions.ProfileNotFound, botocore.exceptions.ConfigParseError) as error:
            if not overrides:
                logging.getLogger("shardembed").warning("%s. S3 is read without it.", error)
    return boto3.Session(botocore_session=session)
