#!/usr/bin/env python3
"""Appends every row of a search to a JSON Lines file. After any interruption, run it again to resume.

usage: download.py QUERY OUTPUT
"""

import collections
import http.client
import json
import os
import random
import sys
import time
import urllib.error
import urllib.request

SERVER = os.environ.get("FEDSEARCH_SERVER", "http://127.0.0.1:8080")
MAX_ATTEMPT_COUNT = 8


class Number(str):
    """The text of a JSON number, which a float would round."""


def encode_value(value):
    if isinstance(value, dict):
        return "{" + ",".join(f"{json.dumps(name)}:{encode_value(member)}" for name, member in value.items()) + "}"
    if isinstance(value, list):
        return "[" + ",".join(map(encode_value, value)) + "]"
    return value if isinstance(value, Number) else json.dumps(value)


def lock_output(output):
    """The lock ends with the process."""
    try:
        if os.name == "posix":
            import fcntl

            fcntl.flock(output, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except BlockingIOError:
        sys.exit(f"another run is writing {output.name}")


def fetch_page(body):
    """Every request is safe to repeat, and an error never invalidates its token."""
    request = urllib.request.Request(SERVER + "/v1/search", json.dumps(body).encode(), {"Content-Type": "application/json"})
    if token := os.environ.get("FEDSEARCH_BEARER_TOKEN"):
        request.add_header("Authorization", "Bearer " + token)
    for attempt in range(MAX_ATTEMPT_COUNT):
        delay = 0.2 * 2**attempt
        try:
            with urllib.request.urlopen(request, timeout=300) as response:
                return json.load(response, parse_int=Number, parse_float=Number)
        except urllib.error.HTTPError as error:
            failure = error.read().decode(errors="replace")
            if error.code < 500 and error.code != 429:
                break
            retry_after = error.headers.get("Retry-After", "")
            delay += int(retry_after) if retry_after.isdigit() else 0
        except (OSError, http.client.HTTPException) as error:
            failure = str(error)
        time.sleep(delay * random.uniform(1, 2))
    sys.exit(failure)


def save_checkpoint(path, checkpoint):
    with open(path + ".new", "w") as file:
        json.dump(checkpoint, file)
        file.flush()
        os.fsync(file.fileno())
    os.replace(path + ".new", path)


def get_row_key(row):
    """An edit keeps the key. The served version of a withheld row has another."""
    fields = row["fields"]
    return row["source"], row["id"], str(fields.get("uid_validity")), "unsearched_fields" in fields


def count_later_rows(output, byte_count):
    """Counts the rows after byte_count by key, and removes a line that an interruption has cut. The source may no longer have them."""
    counts = collections.Counter()
    with open(output.name, "rb") as file:
        file.seek(byte_count)
        for line in file:
            if not line.endswith(b"\n") or b"\0" in line:  # A power loss can leave a block of zeros.
                break
            counts[get_row_key(json.loads(line))] += 1
            byte_count += len(line)
    output.truncate(byte_count)
    return counts


def download(query, output):
    checkpoint_path = output.name + ".checkpoint"
    checkpoint = {"query": query, "request": {"query": query, "page_size": 1000}, "byte_count": 0}
    byte_count = os.path.getsize(output.name)
    if os.path.exists(checkpoint_path):
        with open(checkpoint_path) as file:
            checkpoint = json.load(file)
    elif byte_count > 0:
        sys.exit(f"{output.name} exists and has no checkpoint")
    if checkpoint["query"] != query or byte_count < checkpoint["byte_count"]:
        sys.exit(f"{checkpoint_path} belongs to another query or file")
    save_checkpoint(checkpoint_path, checkpoint)
    later_counts = count_later_rows(output, checkpoint["byte_count"])  # These rows come again.
    while True:
        page = fetch_page(checkpoint["request"])
        for row in page["rows"]:
            if later_counts[get_row_key(row)] > 0:
                later_counts[get_row_key(row)] -= 1
            else:
                output.write(encode_value(row).encode() + b"\n")
        output.flush()
        os.fsync(output.fileno())
        if "next_page_token" not in page:  # A page may be short or empty before the end.
            break
        checkpoint["request"] = {"page_token": page["next_page_token"]}
        if not any(later_counts.values()):  # Otherwise the next run must know those rows too.
            checkpoint["byte_count"] = os.path.getsize(output.name)
        save_checkpoint(checkpoint_path, checkpoint)
    os.remove(checkpoint_path)


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    with open(sys.argv[2], "ab") as output:
        lock_output(output)
        download(sys.argv[1], output)
