"""Usage: python3 example.py TENANT URL...

After `driftproof local` and `driftproof tenant create acme`: python3 example.py acme http://127.0.0.1:7401
A secured cluster needs https URLs, $DRIFTPROOF_CA_FILE and $DRIFTPROOF_TOKEN_FILE.
"""

import os
import pathlib
import sys

from driftproof import DriftproofError, Session

if len(sys.argv) < 3:
    sys.exit(__doc__)
token_file = os.environ.get("DRIFTPROOF_TOKEN_FILE")
token = token_file and pathlib.Path(token_file).read_text().strip()
session = Session(sys.argv[2:], sys.argv[1], token=token, ca_file=os.environ.get("DRIFTPROOF_CA_FILE"))

shipped_at = session.put("parcel/1", b"in transit")
session.put("parcel/1", b"delivered", if_match=shipped_at)
try:
    session.put("parcel/1", b"lost", if_match=shipped_at)
except DriftproofError as error:
    print("stale update:", error.code)
print("earlier:", session.get("parcel/1", at=shipped_at)[0].decode())
print("now:", session.get("parcel/1")[0].decode())
