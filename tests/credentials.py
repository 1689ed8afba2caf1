"""An S3 client that has no credentials asks the cloud's metadata service. No test may do that."""

import os

from weightrelay.local.s3 import CREDENTIALS


def use_made_up_credentials() -> None:
    """Replaces the caller's AWS variables, in this process and in all that it starts."""
    for name in [name for name in os.environ if name.startswith("AWS_")]:
        del os.environ[name]
    os.environ.update(CREDENTIALS, AWS_EC2_METADATA_DISABLED="true")
