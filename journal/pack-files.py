#!/usr/bin/env python3
"""pack-files.py FOLDER: writes the generated links.jsonl and pages.jsonl of pack.md. Sizes follow a sample of real pages."""

import base64
import json
import random
import sys

random.seed(1)
words = ["".join(random.choices("eeeaaioouttnnsrrhldcmpgbfwy", k=random.randint(2, 10))) for _ in range(50000)]
common = [words[int(len(words) ** random.random()) - 1] for _ in range(1 << 20)]


def text(count: int, between: str = " ") -> str:
    at = random.randrange(len(common) - count)
    return between.join(common[at : at + count])


def url(host: str) -> str:
    return f"https://www.{host}.com/{text(2, '/')}/{text(random.randint(2, 6), '-')}"


with open(sys.argv[1] + "/links.jsonl", "w") as out:
    for _ in range(38000):
        host = text(2, "")
        page = url(host)
        for _ in range(103):
            target = url(host if random.random() < 0.8 else text(2, ""))
            line = {"row": "index:" + target, "column": "from:" + page, "value": text(random.randint(1, 5))}
            print(json.dumps(line, separators=(",", ":")), file=out)

with open(sys.argv[1] + "/pages.jsonl", "w") as out:
    for _ in range(6000):
        host = text(2, "")
        tags = [f'<div class="{text(5, "-")} {text(4, "_")}" data-{text(1)}="{text(3)}"><span>' for _ in range(40)]
        count = int(random.lognormvariate(0, 0.8) * 1070) + 1
        html = "".join(f"{random.choice(tags)}{text(random.randint(1, 9))}</span></div>\n" for _ in range(count))
        line = {"row": url(host), "column": "content", "valueBase64": base64.b64encode(html.encode()).decode()}
        print(json.dumps(line), file=out)
